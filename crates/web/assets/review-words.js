// The words of a review before a publish, by the names that the client gives them.

import { t } from "./language.js";

/** What the client is doing. */
export const STEPS = {
  Listing: t("doing-listing"),
  Reading: t("doing-reading"),
  Comparing: t("doing-comparing"),
  "Looking for secrets": t("doing-looking-for-secrets"),
  "Looking for old keys": t("doing-looking-for-old-keys"),
  Indexing: t("doing-indexing"),
  "Sorting the index": t("doing-sorting-the-index"),
  Pricing: t("doing-pricing"),
  Checking: t("doing-checking"),
};

/** Why an entry of a folder is left out. */
export const SKIPPED = {
  excluded: t("skipped-excluded"),
  hidden: t("skipped-hidden"),
  "symbolic link": t("skipped-symbolic-link"),
  "pipe, socket or device": t("skipped-device"),
  "a client's home, with its secrets": t("skipped-home"),
};

/** Why a part of a file was not checked. */
export const UNREAD = {
  unknown_format: t("unread-unknown-format"),
  data_track: t("unread-data-track"),
  damaged: t("unread-damaged"),
  encrypted: t("unread-encrypted"),
  too_large: t("unread-too-large"),
  too_deep: t("unread-too-deep"),
  too_many: t("unread-too-many"),
  broke_off: t("unread-broke-off"),
  not_drawn: t("unread-not-drawn"),
};
