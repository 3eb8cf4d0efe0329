// The first click of a double-click may close a notice or open a form, and so put another button under the pointer.

/** Lets the later clicks of a double-click press only the button that the first one did, while it says the same. */
export function keepDoubleClicksOnOneButton() {
  let first: { button: Element | null; text?: string | null } = { button: null };
  const guard = (event: MouseEvent) => {
    const button = (event.target as Element).closest("button");
    if (event.detail <= 1) first = { button, text: button?.textContent };
    else if (button && (button !== first.button || button.textContent !== first.text)) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener("click", guard, { capture: true });
}
