package posts_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestAnOfferWaitsForRoomInItsProposersQueue(t *testing.T) {
	n := newNode(t, bystander, oneRegion)
	n.Host.Full = map[chain.PublicKey]bool{net.Validators[coming[0]].Key: true}
	n.post("a", n.newBlobs(1)...)
	n.expectOffers(coming[1:]...)
	n.ExpectWake(timing.RoomLook)
	clear(n.Host.Full)
	n.Wait(timing.RoomLook)
	if offer := n.expectOffers(coming[0])[0]; !offer.First || len(offer.Posts) != 1 {
		t.Errorf("it was then offered %+v", offer)
	}
}

func TestAPostWaitsForRoomInItsGatewaysQueue(t *testing.T) {
	n, _, _, forward := newFollower(t)
	n.Host.Full = map[chain.PublicKey]bool{net.Validators[1].Key: true}
	n.post("a", n.newBlobs(1)...)
	forward(0)
	forward(timing.BackupAfter, 2, 3)
	clear(n.Host.Full)
	forward(timing.RoomLook, 1)
}
