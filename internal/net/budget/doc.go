// Package budget decides when a node lets a peer connect, when it reads it, and in which order it handles
// what it has read. It has no clock, socket or lock, so package p2p and the simulator run the same code.
//
// Each key has one budget, which outlasts its sessions. A frame is charged by its kind and size, before
// it takes memory or is decoded, and a key that cannot pay is not read until it can. It pays from:
//
//  1. credit, if the node has asked for a frame of that kind (credit.go) or has paid for a post in advance (posts.go), or for an offer the allowance that its sender counts too (offers.go);
//  2. its guarantee, which it earns in each second and each round, and which no other key can touch;
//  3. the surplus of all validators, or of all followers, which goes first to those that have drawn least.
//
// The guarantee covers what an honest peer sends, so Byzantine nodes cannot make it wait. The rates are in prices.go.
//
// # What budgets do not cover
//
//   - Bytes that are never read. Each new session brings a TCP window of about 100 KB, and a peer that ignores TCP can fill the link.
//   - Validators' handshakes, which are only counted, so that one which keeps crashing is still read. If 39 reconnect as
//     often as they may, that takes 30 to 60 ms in each second.
//   - Handshakes that are broken off before they prove a key. Package p2p bounds those at about a third of a core.
//   - Bursts. Keys that have been quiet for ten seconds can spend about 0.5 s of a core, or 35 MB, at once. Followers can also save up 40 s of their surplus as credit.
//   - Faster rounds. What keys earn by the round grows with the chain's pace.
//   - What this node sends on request. Sync replies, rows and slices have limits of their own.
//   - Answers to this node's requests, which may be as large as their kind allows. An upstream can flood its follower until it is replaced.
//
// A follower that begins to post while others flood gets over half of an equal part of the surplus, and more with each of its blobs that is
// committed. Against 95 others it needs about 20 s before it can fill blocks alone.
package budget
