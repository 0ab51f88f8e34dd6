# Q2. A renewal with an old copy of the authority brought back a dropped seal key

- **Found by:** independent testing of the operator's commands.
- **Showed:** after their next restart those servers gave `EACCES`, and the status found nothing wrong.
- **Cause:** only `credential seal-key` compared stages.
- **Fix:** whatever issues a node's credential first asks the metadata servers for theirs. Nodes that are over one step apart refuse each other, and the status names them.
- **Test:** `TestQ2ANodeOverOneStepOfTheSealKeyAwayIsRefused`, and the end of `TestTheSealKeyIsChangedUnderLoad`.
