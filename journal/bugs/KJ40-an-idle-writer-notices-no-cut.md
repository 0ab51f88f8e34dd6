# KJ40. An idle writer notices a cut too late to keep its range lease

It was reproduced, and is open as [X3824](X3824-an-idle-writer-notices-no-cut.md).
