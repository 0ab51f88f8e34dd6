# 271. No name in a changing tree can be lent to the kernel

*2027-01-08.* Reasoned, not run. It extends [205](205-lending-directories-names.md).

**Problem.** Five in six of the requests of `ls -lR` are look-ups, most of them steps on the way. Is there a rule under which a step needs no request?

**Premises.** A mount or its whole machine may be paused for any time. Others' changes wait for it for 2 s at most. A call that begins after a change has returned must see it, or fail clearly.

1. Suppose that the kernel may use the name `d` with no request. Its time-out starts when the borrower takes in the reply, so pause the borrower, or the mount just before it sends that.
2. With the mount paused, the lease ends. Another machine replaces `d` with a file or a symbolic link, and closes it.
3. The reply is taken in. Before the mount runs again, a program opens `d` for writing, or with `O_PATH`, or follows `d/../..` out of the mount. No request is sent, and the answer is that of the old tree.

Invalidation, epochs and a gate at the last step all need the mount to run between 2 and 3. A watchdog can be paused with it. So a lent name is safe only if **every walk that reaches it has already sent a request.**

**That suggests a gate at the first step:** never lend the names in a directory where a walk can begin, and answer a look-up there only once all loans below are known to be good. It would serve closed trees too, as the gate knows the caller.
But a walk can begin at any directory that a program holds, and by `..` at all those above it. The mount hears of `chdir` and `opendir`, but not when a working directory is left, nor of an `O_PATH` copy of a descriptor or a bind mount of one.
So a directory that has once been entered or listed, and all above it, can lend nothing until the kernel forgets it. `ls -lR` and a reader of results list every directory that they use, and Python lists the top of its library.
What is left is one step of a Python module's path, at the price of reading `/proc` at every look-up to catch `O_PATH`.

**Choice.** Nothing is lent. It would take a kernel that accepts a deadline, on a clock that counts a pause, in place of a time-out.
