# X647: the file browser lost a click if it redrew between the press and the release

- **Found by** CI: under load, `TestAResearcherInABrowser` once waited in vain for a menu.
- **Cause:** a row is drawn anew when the gateway says where its file is, and so are the folder after a change and the list of transfers. A browser gives no click to a button that has been replaced.
- **Fix:** those wait while a link or a button is held down.
- **Test:** `TestX647AClickOutlastsARedrawing`, which delivers an answer at that moment.
- **Cost:** none.
