# X3361. A `cluster.toml` that another user had left in the current directory came before the machine's

- **Found by** reading the code.
- **Showed.** A command in a shared directory would save to a grid, or with a credential, that the other had chosen.
- **Cause.** The first file that existed was used.
- **Fix.** It must be the user's, root's, or that of whoever ran `sudo`. Any other is refused. To pass over it could send an operator's command to another grid than they meant.
- **Test.** `TestX3361...` in `cmd/twinfs`.
- **Cost.** In a colleague's folder, commands need `--config`.
