// The teacher's page in English. The other languages have the same names.

export const en = {
  manage: "Manage lectures",
  course: "Course",
  catalogue: "Watch lectures",
  lectures: "Lectures",
  none: "This course has no lectures yet. To take over those of an earlier course, open “Manage lectures” there once, and come back here.",
  saved: "Saved.",
  unconfirmed:
    "Some servers have not confirmed it yet, so a few students may see the old version for a while.",

  // Uploads.
  upload: "Upload recordings",
  uploadHint: "Or drop video or sound files here. Students see nothing until you release it.",
  tooLarge: (name: string, gigabytes: string) =>
    `“${name}” is too large. The limit is ${gigabytes} GB.`,
  notUploaded: "Not uploaded.",
  deleteUpload: (name: string) => `“${name}” is fully uploaded. Delete it? This cannot be undone.`,
  uploading: (percent: number) => `Uploading: ${percent}%. Keep this page open.`,
  interrupted: "The connection is lost. The upload goes on when it is back.",
  unfinished:
    "Not fully uploaded. Somebody may still be sending it. If it is yours and has stopped, choose the same file again to go on from here.",
  deleteUnfinished: (name: string) =>
    `“${name}” was begun on another page, where somebody may still be sending it. Delete what has arrived? This cannot be undone.`,
  waiting: "Uploaded, and waiting its turn. You can close this page.",
  converting: (percent: number) => `Preparing the video: ${percent}%. You can close this page.`,
  done: "Ready, but please check this:",
  failed: "This could not be made into a lecture.",
  details: "Details for support",
  retry: "Try again",
  cancel: "Cancel",
  dismiss: "Dismiss",
  discard: "Delete",

  // The list.
  hidden: "Hidden from students",
  open: "Open to students",
  opens: (time: string) => `Opens ${time}`,
  trimmed: "trimmed",
  borrowed: "from another course",
  releaseNow: "Release now",
  released: "Students can watch it now.",
  edit: "Edit",
  up: "Move up",
  down: "Move down",
  removed: "Removed",
  keptUntil: (time: string) => `You can restore it until ${time}.`,
  restore: "Restore",
  restored: "The lecture is back.",
  otherCourse: (course: string, count: number) =>
    `“${course}” has ${count} ${count === 1 ? "lecture" : "lectures"} that this course lacks`,
  takeOver: "Take them over",
  takeOverHint:
    "They keep their order, release and links. The other course can still watch them, and you edit them here.",
  askTakeOver: (course: string) =>
    `Move the lectures of “${course}” to this course? Students here can at once watch those that are open there. The other course can still watch them, but its teachers can no longer edit them. Only support can undo this.`,
  takenOver: "The lectures are now in this course.",
  pickHint: "Choose the lecture to put into the course page.",
  pick: "Choose",
  pickAll: "Link to all lectures",

  // One lecture.
  back: "← All lectures",
  unsaved: "Some of your changes are not saved. Each part has its own button to save it.",
  draftKept: "What you entered is kept, under Edit.",
  leaveUnsaved: "Leave without saving",
  shared:
    "Other courses show this lecture too. Every change but its release applies to them as well.",
  title: "Title",
  longTitle: (start: string, letters: number) =>
    `“${start}…” is too long: only its first ${letters} letters fit.`,
  save: "Save",
  release: "Release in this course",
  opensAt: "Opens at this time, by your clock:",
  releaseTime: "Time of release",
  pastRelease: (time: string) => `${time} is in the past. Open the lecture to students now?`,
  saveRelease: "Save release",
  figures: "How it was watched",
  tooFew: "These figures appear once five students of this course have watched the same part.",
  blanks: "Parts that fewer than five students watched are left out.",
  notShown: "too few to show",
  inAll: (time: string, finished: string) =>
    `Students have watched for ${time} in all. Viewings that reached the end: ${finished}. Click a plot to see that moment.`,
  watched: "Times watched",
  rewound: "Went back to here",
  left: "Left here",
  peak: (count: string, time: string) => `most: ${count}, at ${time}`,
  csv: "Download as CSV",
  trim: "Trim",
  downloads: "Downloads",
  allowDownloads: "Students may download it, and play it on a TV",
  downloadsHint:
    "The files take a few minutes to make, also after a trim. What a student has downloaded can’t be taken back.",
  saveDownloads: "Save downloads",
  trimHint:
    "Students get only what lies between these times of the whole recording. The start may move a second or two later. You can always undo it.",
  start: "Start",
  end: "End",
  startHere: "Start here",
  endHere: "End here",
  saveTrim: "Save trim",
  untrim: "Undo trim",
  trimmedTo: (first: string, end: string) => `Students now get ${first} to ${end}.`,
  untrimmed: "Students get the whole recording.",
  chapters: "Chapters",
  chaptersHint: "One on each line, with its time in the whole recording: 12:30 Eigenvalues",
  chapterHere: "Add one here",
  saveChapters: "Save chapters",
  captions: "Captions",
  captionsHint:
    "A file such as .vtt or .srt, timed for the whole recording. It replaces any in its language.",
  captionFile: "Caption file",
  language: "Language, such as en or pt-BR",
  notUtf8: (line: string) =>
    `Line ${line} is not in UTF-8. Save the file with the encoding UTF-8, and add it again.`,
  addCaptions: "Add captions",
  deleteCaptions: (language: string) =>
    `Delete the captions in ${language}? This cannot be undone.`,
  replaceCaptions: (language: string, file: string) =>
    `This lecture already has captions in ${language}. Replace them with “${file}”? If that file is in another language, cancel and change the language.`,
  replace: "Replace",
  download: "Download",
  remove: "Remove lecture",
  removeHint: "A removed lecture goes from all its courses at once. You can restore it for a week.",
  removedNow: "The lecture is removed. You can restore it for a week.",
  borrowedHint:
    "Another course owns this lecture, so only its teachers can change it. If you take it out, one of them or support must put it back.",
  unlink: "Take out of this course",
  unlinked: "The lecture is no longer in this course.",

  // By the code of a studio's warning or refusal.
  findings: {
    not_a_recording: "This is not a video or sound file, or its recorder did not finish saving it.",
    cut_short: "The end of the file is missing. Copy or export the recording again.",
    several_takes:
      "The file holds several recordings. Upload each by itself, or export them as one MP4.",
    undecodable: "Most of the recording cannot be read. Export it again as an MP4.",
    export_again:
      "The file has edits or changes of colour that cannot be followed. Export it again as an MP4.",
    too_long: "The recording is too long to prepare. Upload it in parts.",
    damaged: "Parts of the recording are damaged or missing. Watch it before you release it.",
    gaps: "In places, picture or sound was not recorded.",
    quiet: "The recording is silent or very quiet. Was the microphone on?",
    no_picture: "No picture could be read, so the lecture has only sound.",
    loud: "The sound is too loud in places, and may be distorted.",
    one_channel: "The sound was on one side only, and is now on both.",
    shrunk: "The picture was made smaller. Check that small text can still be read.",
    track_left_out:
      "The file has more than one picture or sound track, and only one of each is used. Check that it is the right one.",
    captions: "Some of the captions could not be used. Check them against the video.",
    chapters: "Some chapters were shortened or left out.",
    other: "Something unexpected happened. If it happens again, send the details to support.",
    signed_out: "You are not signed in any more. Open this page again from your course.",
    not_teacher: "Only the course's teachers can manage its lectures.",
    not_owner: "Another course owns this lecture, so you cannot change that.",
    not_visited: "Open “Manage lectures” in the other course first.",
    not_found: "That is no longer there.",
    conflict: "Not done, because it has changed meanwhile. Open it again from the list to see how.",
    twin_chapters: "Two chapters begin at the same time.",
    bad_language: "Write the language as a code, such as en or pt-BR.",
    upload_deleted: "Somebody has deleted this upload on another page.",
    file_changed: "The file has changed or moved since you chose it. Choose it again.",
    invalid: "That cannot be saved.",
    bad_time: "Write a time such as 12:30 or 1:05:00.",
    bad_captions: "That file cannot be used as captions for this lecture.",
    empty_trim: "That would leave nothing. Put the end a few seconds after the start, at least.",
    late_chapter: "A chapter begins after the recording ends.",
    too_large: "That file is too large.",
    queue_full: "Too many recordings are waiting. Try again when some are ready.",
    over_quota:
      "This course has used up its storage. Delete failed uploads, or ask support for more.",
    no_room: "The video service has no room for this. Please tell support.",
    no_studio: "Managing lectures is not set up here. Please tell support.",
    unavailable: "The video service cannot be reached right now.",
  },
};

export type Words = typeof en;
