// Every time by which a player acts. src/tools/player/timing.h has the same values and gives their
// reasons. A test compares the two, and tests/scenarios holds both players to them.

// From the promises.
export const START_MS = 500;
export const RECOVERY_MS = 3000;
export const SAVE_INTERVAL_MS = 5000;
export const RATE_WINDOW_MS = 10_000;
export const LATE_FRAME_MS = 20;
export const QUICKEST_PATH_DOUBT_MS = 8;

// Start
export const HEDGE_MS = 150;
export const ANSWER_BY_MS = START_MS - 30;
export const SHOW_BY_MS = START_MS - 80;

// Silence
export const EDGE_BEAT_MS = 400;
export const LONGEST_MESSAGE_MS = 560;
export const PATIENT_BEAT_MS = 1200;
export const SILENCE_MS = 700;
export const LONGEST_SILENCE_MS = RECOVERY_MS / 2;
export const STANDBY_LEAD_MS = EDGE_BEAT_MS;
export const SAVE_ANSWER_MS = RECOVERY_MS - 500;

// Dialling
export const HURRY_MS = RECOVERY_MS - EDGE_BEAT_MS - SILENCE_MS;
export const GIVE_UP_MS = 4000;
export const GIVE_UP_ON_PROXY_MS = 2 * RECOVERY_MS;

// Upkeep
export const BEAT_MS = SAVE_INTERVAL_MS;
export const OWN_BEAT_MS = BEAT_MS + 1000;
export const IDLE_SILENCE_MS = 2 * BEAT_MS + 1000;
export const SUSPICION_MS = BEAT_MS;
export const STANDBY_BEAT_MS = 4 * BEAT_MS;
export const LAST_SAVE_MS = 6 * BEAT_MS;
export const PASS_LIFETIME_MS = 60_000;
export const REQUEST_GAP_MS = 110;
export const SAVE_GAP_MS = 25;

// Back-off
export const FIRST_RETRY_MS = 250;
export const OUTAGE_RETRY_MS = GIVE_UP_MS / 2;
export const QUORUM_RETRY_MS = 2 * FIRST_RETRY_MS;
export const PROVEN_SERVICE_MS = 2 * FIRST_RETRY_MS;
export const QUIET_SPELL_MS = 2 * BEAT_MS;

// Cushion
export const MOST_CUSHION_MS = 2400;
export const DELAY_HALF_LIFE_MS = 300_000;
export const SCREEN_ALLOWANCE_MS = 400;
export const STIFFNESS_MS = RATE_WINDOW_MS / 2;
export const STANDING_REACH_MS = 1000;
export const LEAST_VIDEO_IN_AN_OUTAGE_MS = START_MS;

// Rate
export const REPORT_EVERY_MS = 3000;
export const BURST_MS = 2;
export const MOST_DOUBT_MS = 40;
export const HANDOVER_EARLY_MS = 60;
export const LARGEST_STEP_BACK_MS = 10;
export const LARGEST_STEP_FORWARD_MS = 150;
