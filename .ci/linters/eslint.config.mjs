// For the scripts of the console and the file browser.
import { readdirSync, readFileSync } from "node:fs";
import js from "@eslint/js";
import globals from "globals";

// The file browser's scripts are joined into one, so each sees what the others declare at their top level.
const browser = "internal/access/gateway/page/";
const declared = readdirSync(browser)
  .filter((name) => name.endsWith(".js"))
  .flatMap((name) => [...readFileSync(browser + name, "utf8").matchAll(/^(?:async )?(?:function\*?|const|let|class) ([\w$]+)/gm)]);

export default [
  js.configs.recommended,
  { languageOptions: { globals: globals.browser } },
  {
    files: [browser + "*.js"],
    languageOptions: { sourceType: "script", globals: Object.fromEntries(declared.map(([, name]) => [name, "writable"])) },
    rules: { "no-redeclare": ["error", { builtinGlobals: false }], "no-unused-vars": ["error", { vars: "local" }] },
  },
];
