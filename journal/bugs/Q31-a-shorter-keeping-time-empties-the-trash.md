# Q31. Turning versions on with a shorter time emptied the trash

- **Found by:** independent testing of recovery.
- **Showed:** a file that had 29 days left was gone in 2 s.
- **Cause:** any new keeping time applied to what was kept.
- **Fix:** the primary refuses a shorter one while anything is kept, unless `--shorten` asks for it.
- **Test:** `TestQ31...`.
- **Cost:** scripts that shorten the time need that flag.
