# X3853. A command that ends in a cut holds up a store's removal

- **Found by:** independent testing of the core, under load.
- **Class:** hang. Nothing is lost.
- **Promise:** runbook.md: a removal "waits for programs that are using the store, for ten minutes if one has died". None had died.
- **Showed:** a `twinfs cat` exited 0 while its site was cut off. After the heal, another file was deleted, and a store that had held it was drained.
  `node remove` was still waiting a minute later. If the command ends after the heal, the removal succeeds.
- **Cause:** by reading, the command cannot end its session without a primary, so that stays pinning until `session_autoclose`. `Manager.UnreportedPins`, in `internal/meta/sessions`,
  then has `Repairer.checkUnread` refuse for every copy that has died since. A killed download is known to cost the same; see X1222 too.
- **Open.** A server in reach could pass the session's end on after the heal. That was not tried.
- **Test:** `test/finds/X3853-a-finished-command-holds-up-a-removal.py`.
