//go:build !purego

#include "textflag.h"

// The first hash has its state in X1 and X2, and its last sixteen words in X5 to X8.
// The second has X3 and X4, and X9 to X12. X13 swaps the bytes of each word.

// LOAD reads the i-th four words of a block.
#define LOAD(i, from, w) \
	MOVOU  (16*i)(from), w; \
	PSHUFB X13, w

// EXPAND replaces the oldest four words by the next four.
#define EXPAND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;      \
	MOVO       w3, X14;     \
	PALIGNR    $4, w2, X14; \
	PADDL      X14, w0;     \
	SHA256MSG2 w3, w0

#define FOUR(i, w, abef, cdgh) \
	MOVOU       (16*i)(BX), X0; \
	PADDL       w, X0;          \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0;  \
	SHA256RNDS2 X0, cdgh, abef

// ROUNDS does the i-th four rounds of both hashes.
#define ROUNDS(i, first, second) \
	FOUR(i, first, X1, X2); \
	FOUR(i, second, X3, X4)

// CARRY adds the i-th quarter of the states from before the block, and stores the sum.
#define CARRY(i, s) \
	MOVOU (16*i)(AX), X14; \
	PADDL X14, s;          \
	MOVOU s, (16*i)(AX)

DATA swap<>+0(SB)/8, $0x0405060700010203
DATA swap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL swap<>(SB), RODATA|NOPTR, $16

// func blocks(states *[2]state, a, b *byte, size int, constants *[64]uint32)
TEXT ·blocks(SB), NOSPLIT, $0-40
	MOVQ  states+0(FP), AX
	MOVQ  a+8(FP), SI
	MOVQ  b+16(FP), DI
	MOVQ  size+24(FP), CX
	MOVQ  constants+32(FP), BX
	MOVOU swap<>(SB), X13
	MOVOU 0(AX), X1
	MOVOU 16(AX), X2
	MOVOU 32(AX), X3
	MOVOU 48(AX), X4

block:
	LOAD(0, SI, X5); LOAD(0, DI, X9); ROUNDS(0, X5, X9)
	LOAD(1, SI, X6); LOAD(1, DI, X10); ROUNDS(1, X6, X10)
	LOAD(2, SI, X7); LOAD(2, DI, X11); ROUNDS(2, X7, X11)
	LOAD(3, SI, X8); LOAD(3, DI, X12); ROUNDS(3, X8, X12)
	EXPAND(X5, X6, X7, X8); EXPAND(X9, X10, X11, X12); ROUNDS(4, X5, X9)
	EXPAND(X6, X7, X8, X5); EXPAND(X10, X11, X12, X9); ROUNDS(5, X6, X10)
	EXPAND(X7, X8, X5, X6); EXPAND(X11, X12, X9, X10); ROUNDS(6, X7, X11)
	EXPAND(X8, X5, X6, X7); EXPAND(X12, X9, X10, X11); ROUNDS(7, X8, X12)
	EXPAND(X5, X6, X7, X8); EXPAND(X9, X10, X11, X12); ROUNDS(8, X5, X9)
	EXPAND(X6, X7, X8, X5); EXPAND(X10, X11, X12, X9); ROUNDS(9, X6, X10)
	EXPAND(X7, X8, X5, X6); EXPAND(X11, X12, X9, X10); ROUNDS(10, X7, X11)
	EXPAND(X8, X5, X6, X7); EXPAND(X12, X9, X10, X11); ROUNDS(11, X8, X12)
	EXPAND(X5, X6, X7, X8); EXPAND(X9, X10, X11, X12); ROUNDS(12, X5, X9)
	EXPAND(X6, X7, X8, X5); EXPAND(X10, X11, X12, X9); ROUNDS(13, X6, X10)
	EXPAND(X7, X8, X5, X6); EXPAND(X11, X12, X9, X10); ROUNDS(14, X7, X11)
	EXPAND(X8, X5, X6, X7); EXPAND(X12, X9, X10, X11); ROUNDS(15, X8, X12)
	CARRY(0, X1); CARRY(1, X2); CARRY(2, X3); CARRY(3, X4)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $64, CX
	JG   block
	RET
