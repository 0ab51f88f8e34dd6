# X161. A killed program's file was made long after it had gone

- **Found by** a tester of the first fixes.
- **Showed.** In the client's engine, as kin of [K3](K3-a-change-outlives-its-caller.md). A creation had to wait, its `open` never came, and the empty file appeared 5 s later. It could have been a lock file.
- **Cause.** A mount answers the kernel's MKNOD at once, and only the OPEN that follows withdrew the creation. A program that is killed between the two sends none.
- **Fix.** Abandoning a creation withdraws it too. The mount does that when the kernel forgets the file, or its thread goes on to another call.
- **Test.** `TestX161AFileThatWillNotBeOpenedIsNotMadeLate`.
- **Cost.** None.
