package gridtest

// LeaveOthersDisks begins any script that runs in a mount namespace of its own. The namespace has a copy
// of every mount, which would keep a parallel test's file system alive after that test had unmounted it.
// One that had been shut down would then come back still shut down.
const LeaveOthersDisks = `
awk '$1 ~ "^/dev/loop" && $3 == "ext4" && $2 ~ "/nodes/" { print $2 }' /proc/mounts |
	xargs -r umount --lazy --no-mtab --no-canonicalize --internal-only 2>/dev/null || true`
