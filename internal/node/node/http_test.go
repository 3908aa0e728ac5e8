package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestTheAdminPortAnswersNoWebPage(t *testing.T) {
	admin := localOnly(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for host, want := range map[string]int{"127.0.0.1:7003": 200, "localhost:7003": 200, "evil.example:7003": 403} {
		answer := httptest.NewRecorder()
		if admin.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "http://"+host+"/debug/trace", nil)); answer.Code != want {
			t.Errorf("%s got %d, want %d", host, answer.Code, want)
		}
	}
}
