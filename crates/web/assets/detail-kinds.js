// The kinds of identifying detail, by their names in a summary's JSON.

import { t } from "./language.js";

export const DETAIL_KINDS = {
  "covered text": t("detail-covered-text"),
  "hidden picture or sound": t("detail-hidden-media"),
  "GPS position": t("detail-gps-position"),
  place: t("detail-place"),
  "network address": t("detail-network-address"),
  author: t("detail-author"),
  "last handled by": t("detail-last-handled-by"),
  "comment or change by": t("detail-comment-or-change-by"),
  owner: t("detail-owner"),
  "sender or recipient": t("detail-sender-or-recipient"),
  "person named": t("detail-person-named"),
  "mail address": t("detail-mail-address"),
  account: t("detail-account"),
  "folder path": t("detail-folder-path"),
  organisation: t("detail-organisation"),
  copyright: t("detail-copyright"),
  "words that no page shows": t("detail-unshown-text"),
  "serial number": t("detail-serial-number"),
  "computer or printer": t("detail-computer-or-printer"),
  "make or model": t("detail-make-or-model"),
  software: t("detail-software"),
  "time zone": t("detail-time-zone"),
  time: t("detail-time"),
  "document id": t("detail-document-id"),
  "other text": t("detail-other-text"),
};
