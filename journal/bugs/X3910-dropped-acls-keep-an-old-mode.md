# X3910. Dropped ACLs keep an old mode in the kernel

- **Found by:** independent testing of X3574's fix.
- **Class:** a wrong answer.
- **Promise:** several mounts give the answers of one local disk.
- **Showed:** another machine changed a directory from 0750 to 0755, and a user's next open in it gave `EACCES`, 6 times in 39. Eight programs were polling a file there, and the directory's first opener had gone while a second had it open. So does a file whose opening thread has ended. Before that fix, none did.
- **Cause:** `dropACLs` in `mount/kernelacls.go` voids replies, with the new mode in them, even if `amongOpeners` has found no inode by which to settle it.
- **Fix:** nothing is voided while the kernel may lack a new mode. If no opener has the inode, one call looks for it among all processes, for up to 2 s. If that fails, the kernel may keep the ACL, as in X3731.
- **Test:** `TestX3910...`
