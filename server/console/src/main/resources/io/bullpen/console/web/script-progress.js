const NOTE_KEY = "abandonedScript";

/** Counts the confirmed statements of a running script, to tell the user what is unknown if it is cut short. */
export class ScriptProgress {
  #statementCount;
  #confirmedCount = 0;
  #subscribed = false;

  constructor() {
    this.#saveNote();
  }

  recordMessage({ statementCount, subscription, tag }) {
    if (statementCount !== undefined || subscription || tag) {
      // The events of a subscription come from a new request, with a count of its own.
      this.#statementCount ??= statementCount;
      this.#confirmedCount += tag ? 1 : 0;
      this.#subscribed = !tag && (this.#subscribed || Boolean(subscription));
      this.#saveNote();
    }
  }

  /** Returns "" if no statement is left, or only a subscription, which has no other way to end. */
  describeInterruption(cause) {
    if (this.#statementCount === undefined) {
      return `${cause} before the coordinator answered. Its statements may have run.`;
    }
    return this.#confirmedCount + (this.#subscribed ? 1 : 0) >= this.#statementCount
      ? ""
      : `${cause} with ${this.#confirmedCount} of ${this.#statementCount} statements confirmed. Later statements may have run.`;
  }

  /** The note is saved in advance, because no code need run when the page is unloaded. */
  #saveNote() {
    sessionStorage.setItem(NOTE_KEY, this.describeInterruption("Leaving the SQL page cut its script short"));
  }
}

/** Returns and removes the note on a script that was running when the user left or reloaded the page. */
export function takeAbandonmentNote() {
  const note = sessionStorage.getItem(NOTE_KEY);
  clearAbandonmentNote();
  return note;
}

export function clearAbandonmentNote() {
  sessionStorage.removeItem(NOTE_KEY);
}
