# X150: short requests keep many times their charge

- **Found by** a tester of the first fixes.
- **Showed:** a request of just under 1 KiB, made of empty parts, kept about 44 KiB and was charged 5. So K9 could still be done with many short requests.
- **Cause:** the parts of a message under 1 KiB were not counted.
- **Fix:** only a message under 64 bytes goes uncounted, since that cannot outgrow the fixed charge.
- **Test:** `TestX150AShortRequestIsChargedForItsPartsToo`.
- **Cost:** one more pass over each short message at a server; not measured.
