#include "textflag.h"

// func fetchEach(lines *uintptr, count int)
TEXT ·fetchEach(SB), NOSPLIT, $0-16
	MOVQ lines+0(FP), SI
	MOVQ count+8(FP), CX
	LEAQ (SI)(CX*8), DI
	JMP  test

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI

test:
	CMPQ SI, DI
	JB   next
	RET

// func fetchRun(from, size uintptr)
TEXT ·fetchRun(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), SI
	MOVQ size+8(FP), DI
	ADDQ SI, DI
	ANDQ $-64, SI

next:
	PREFETCHT0 (SI)
	ADDQ       $64, SI
	CMPQ       SI, DI
	JB         next
	RET
