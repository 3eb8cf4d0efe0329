// The tab's title.

import { useEffect } from "preact/hooks";

/** Names the tab after this subject while there is one. */
export function useTitle(subject: string | undefined) {
  useEffect(() => {
    if (!subject) return;
    const title = (document.title = `${subject} · Tidewater`);
    return () => void (document.title === title && (document.title = "Tidewater"));
  }, [subject]);
}
