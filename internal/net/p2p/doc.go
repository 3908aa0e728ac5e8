// Package p2p keeps one authenticated session with each peer, and moves
// messages over it. docs/wire.md gives an overview.
//
// Nothing here blocks the caller, and no peer can delay another or take more
// than a bounded amount of memory. Each [class] of messages arrives in order.
// A full outbox slows its sender: see [Room]. A session ends if its peer is silent or
// reads nothing. The caller then sees Disconnected, and sends its state again on the next Connected.
//
// # The knock
//
// A dialer's first 208 bytes are in the clear, and TLS follows without a wait. Texts are padded with zeros.
//
//	protocol 16 | genesis hash 32 | dialer's key 32 | proof 32 | name 32 | ticket 64
//
// The proof is HMAC-SHA256(secret, "barge/1/knock" | 0 | dialer's key | acceptor's key), where the secret is the X25519 result of the
// two keys. The acceptor answers with one byte, which is 0 or the number of a refusal. If it has replaced the key that was
// dialed, it adds up to 16 forwards, each an old key's signature on the next. If the dialer has replaced its own key and is
// refused as a stranger, it knocks again with its forwards: see [wire.Introduction] and guests.go.
//
// An inbound connection passes up to three stages: waiting for the knock, checking a new ticket, and the handshake, in which
// validators and followers have separate places. limits.go has the numbers. A full stage evicts from the site (a /24 or /48) and
// host that hold the most. So unauthenticated clients never cost a TLS handshake. These ways to keep a member out remain:
//
//   - Its knock is overtaken by 384 connections from its own host, or from so many sites that none holds more than its own. It then calls again.
//   - A follower's first call competes with forged tickets from its own host, or from over 128 sites.
//   - Whoever has seen a knock can replay it at the same acceptor. That opens no session, but takes places from that key if it
//     comes from the member's own site, or from very many.
//   - 128 followers that let their handshakes hang keep other followers out. With a low limit on open files, fewer members can.
//
// # The handshake
//
// Each side sends a [wire.Greeting] of at most 1,024 bytes, after its length as a big-endian u16. The side with the lower key speaks
// last, so a dialer with the lower key sends a second one. That side alone chooses if both dial at once. It keeps the session that it
// has, unless the new greeting has another epoch, which shows that the peer has restarted or has lost the session.
// A peer's key comes from TLS, and its name from the charter or its ticket. Its region and address are its own word.
//
// Each process begins its sessions with a signed random nonce and its age. A peer that sees two nonces for one key shows each
// process the other's, and the process signs that too. The younger one exits when it sees its own fresh nonce signed by the
// older. Two copies of a follower may share no peer, so each also reports to one validator that its key selects.
//
// A guest exchanges only charters, orders and commit certificates. It is a retired key, the successor that an admitted key has
// signed for, or a configured contact that claims a newer charter.
//
// # Chunks
//
// A message is a protobuf frame with one field, so its first bytes give its kind and size. Frames are cut into the chunks of outbox.go.
// Each frame starts a new chunk, which holds at least its first 8 bytes. An empty chunk is a keepalive.
//
// Offers, posts and sync replies wait for room in their lane. Any other message that finds none is left out, and requested again.
// Shards, posts and slices get equal shares of the uplink, and the lowest height's shards go first. A peer that sends needlessly
// small packets is read four times a second.
//
// There is no order between classes, so a certificate can arrive before a row that was sent ahead of it.
//
// A path may drop large packets and pass small ones. A node on Linux that sees signs of that logs a warning, and sends that
// peer segments of 512 bytes for ten minutes.
package p2p
