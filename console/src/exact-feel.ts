// form-js evaluates conditions, options and templates with a FEEL library that computes with floats. build.js gives it these
// functions in the place of that library's own.
import { Calculator, type Library } from "./decimals";
import { mapLeaves, type Path } from "./draft";

/** shownForm knows the numbers that the floats and the texts of digits in the form on the screen stand for. */
export const shownForm = { exactAt: (_: Path, shown: unknown) => shown, data: (): unknown => ({}) };

const isLong = (shown: unknown) => /^-?[\d.]{16}/.test(String(shown));

/** exactOf finds a long number by its name and value if its path begins at the item of a list. */
function exactOf(shown: unknown, path: Path) {
  let exact = shownForm.exactAt(path, shown);
  if (exact === shown && isLong(shown))
    mapLeaves(shownForm.data(), (leaf, at) => {
      if (leaf === shown && at.length > 1 && at.at(-1) === path.at(-1)) exact = shownForm.exactAt(at, shown);
    });
  return exact;
}

export const exactly =
  (library: Library, isTest: boolean) =>
  (expression: string, context: object = {}) => {
    const read = Object.entries(context).filter(([name]) => name === "?" || expression.includes(name.split(/\W/)[0]!));
    return { value: new Calculator(library).run(expression, mapLeaves(Object.fromEntries(read), exactOf) as object, isTest) };
  };
