# 731. No directory is lent where the kernel can sleep

## The problem

A [chained term](640-chained-terms.md) is counted in the kernel's ticks, which stand still while a machine is suspended. The lease runs out meanwhile, and the names change elsewhere.
Programs and the mount are then woken together, so a path can follow an old name for the rest of its term. `--kernel-cache` may give no wrong name through any pause.

## The options

All but the last were judged by reading. No machine here can be suspended.

| option | why not |
|---|---|
| Void the terms on waking | Nothing makes the mount run before the programs do. |
| Take logind's lock on sleep | Root can pass it, by `/sys/power/state` or `rtcwake`, and so can a hypervisor. The kind that only delays gives up on a frozen mount after some seconds. |
| Take a wake lock | It stops only a suspension that asks first, through `wakeup_count`. |
| Keep a thread that the freezer must wait for | That rests on which of the kernel's waits can be frozen, which no interface promises. |
| Take the option out | It is right wherever the kernel cannot sleep, and spares 22 of a path's 25 requests there. |
| **Lend only if the kernel cannot be suspended** | Chosen. |

## How the mount tells

Suspension, hibernation and Xen's saving of a guest all need `CONFIG_PM_SLEEP`. That is fixed when the kernel is built, so one look at the start is enough.
`kernel/power/main.c` makes `/sys/power/wakeup_count` under just that symbol. The mount lends if that file is absent, and `state` is there and empty. If it cannot see `/sys/power`, it lends nothing.

**A wrong guess:** that an empty `state` would do. That file does not list Xen's way, and hides hibernation for as long as a program has secret memory.

## The price

**Most distributions' kernels can sleep, so on most machines the option now does nothing** but log a warning. It serves kernels that are built for servers or small virtual machines, like the one on which 640 and 642 were timed.
The tests of lent directories in `test/caching` are skipped elsewhere. A time-out that counted from a fixed instant of `CLOCK_BOOTTIME` would lift the limit, and needs a change to FUSE.

A virtual machine that is paused behind its clocks' back is another matter. That misleads every mount, with or without the option ([X4110](bugs/X4110-a-paused-client-gives-old-answers.md)).

## What is left of the differences

None is a name or a byte, and none bears on an open: old attributes of a directory that is reached by no name, waits after a move, a `getcwd` that fails, and a revoked user's `stat` of open directories.
[The manual](../docs/posix.md#paths-and-the-kernels-cache) and the option's help list them.
