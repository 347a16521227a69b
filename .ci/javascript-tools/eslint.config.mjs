// ESLint's recommended rules, and a few that keep a stranger's text from becoming markup or code.

import js from "@eslint/js";
import globals from "globals";
import texts from "./texts.mjs";

const MARKUP = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, ...globals.worker } },
    linterOptions: { reportUnusedDisableDirectives: "error" },
    rules: {
      eqeqeq: ["error", "smart"],
      // Documents' texts come with control characters as marks.
      "no-control-regex": "off",
      "no-eval": "error",
      "no-implied-eval": "error",
      "no-new-func": "error",
      // A key must never reach the browser's log.
      "no-console": "error",
      "no-restricted-properties": ["error", ...MARKUP.map((property) => ({ property, message: "Use make() and text nodes." }))],
      "no-var": "error",
      "prefer-const": ["error", { destructuring: "all" }],
    },
  },
  {
    files: ["crates/**/*.js"],
    // No reader sees these files' errors: whoever catches them says something else.
    ignores: ["**/film/{container,demuxer,ebml,feeder,mp3*,mp4*,webm*,worker}.js", "**/site/{helper,kept-parts,parser,saver}.js"],
    plugins: { shelf: { rules: { texts } } },
    rules: { "shelf/texts": "error" },
  },
  { files: ["**/*.mjs"], languageOptions: { globals: globals.node } },
];
