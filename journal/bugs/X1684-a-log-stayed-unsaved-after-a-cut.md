# X1684. A log stayed unsaved after its copy was back

- **Showed:** in an audit. During a cut, the writing site's open logs lacked a copy, so their background saves were put off. They still lacked every new line 8 s after the grid was healthy, and had them at 18 s.
- **Cause:** the pause between attempts doubles up to a minute.
- **Fix:** for that refusal it stops at 4 s, the rate at which a healthy log is saved anyway.
- **Test:** the table of retry delays in `saveplan`.
