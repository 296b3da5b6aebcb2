// Spanish. A language model made this translation, and no native speaker has checked it.

import type { Words } from "./en.js";

export const es: Words = {
  manage: "Gestionar clases",
  course: "Curso",
  catalogue: "Ver las clases",
  lectures: "Clases",
  none: "Este curso aún no tiene clases. Para traer las de un curso anterior, abre allí «Gestionar clases» una vez y vuelve aquí.",
  saved: "Guardado.",
  unconfirmed:
    "Algunos servidores aún no lo han confirmado, así que algunos estudiantes podrían ver la versión anterior durante un tiempo.",

  // Uploads.
  upload: "Subir grabaciones",
  uploadHint:
    "O suelta aquí archivos de vídeo o de audio. Los estudiantes no ven nada hasta que lo publiques.",
  tooLarge: (name: string, gigabytes: string) =>
    `«${name}» es demasiado grande. El límite es de ${gigabytes} GB.`,
  notUploaded: "No se ha subido.",
  deleteUpload: (name: string) =>
    `«${name}» ya se ha subido. ¿Eliminar la grabación? No se puede deshacer.`,
  uploading: (percent: number) => `Subiendo: ${percent} %. Mantén abierta esta página.`,
  interrupted: "Se ha perdido la conexión. La subida continuará cuando vuelva.",
  unfinished:
    "La subida está incompleta. Puede que alguien siga enviándola. Si es tuya y se ha detenido, elige de nuevo el mismo archivo para continuar desde aquí.",
  deleteUnfinished: (name: string) =>
    `La subida de «${name}» empezó en otra página, y puede que alguien siga enviándola. ¿Eliminar lo que ha llegado? No se puede deshacer.`,
  waiting: "Subida y esperando su turno. Puedes cerrar esta página.",
  converting: (percent: number) => `Preparando el vídeo: ${percent} %. Puedes cerrar esta página.`,
  done: "Lista, pero revisa esto:",
  failed: "No se ha podido convertir en una clase.",
  details: "Detalles para el soporte",
  retry: "Reintentar",
  cancel: "Cancelar",
  dismiss: "Entendido",
  discard: "Eliminar",

  // The list.
  hidden: "Oculta para los estudiantes",
  open: "Visible para los estudiantes",
  opens: (time: string) => `Se abre el ${time}`,
  trimmed: "recortada",
  borrowed: "de otro curso",
  releaseNow: "Publicar ahora",
  released: "Los estudiantes ya pueden verla.",
  edit: "Editar",
  up: "Mover arriba",
  down: "Mover abajo",
  removed: "Retiradas",
  keptUntil: (time: string) => `Puedes restaurarla hasta el ${time}.`,
  restore: "Restaurar",
  restored: "La clase se ha restaurado.",
  otherCourse: (course: string, count: number) =>
    `«${course}» tiene ${count} ${count === 1 ? "clase" : "clases"} que este curso no tiene`,
  takeOver: "Traerlas",
  takeOverHint:
    "Conservan su orden, su publicación y sus enlaces. El otro curso puede seguir viéndolas, y tú las editas aquí.",
  askTakeOver: (course: string) =>
    `¿Traer las clases de «${course}» a este curso? Los estudiantes de aquí podrán ver enseguida las que estén publicadas allí. El otro curso podrá seguir viéndolas, pero su profesorado ya no podrá editarlas. Solo el soporte puede deshacerlo.`,
  takenOver: "Las clases ya están en este curso.",
  pickHint: "Elige la clase que quieres poner en la página del curso.",
  pick: "Elegir",
  pickAll: "Enlazar todas las clases",

  // One lecture.
  back: "← Todas las clases",
  unsaved:
    "Algunos de tus cambios no están guardados. Cada parte tiene su propio botón para guardarla.",
  draftKept: "Lo que escribiste se conserva, en Editar.",
  leaveUnsaved: "Salir sin guardar",
  shared:
    "Otros cursos también muestran esta clase. Todo cambio, salvo la publicación, les afecta también.",
  title: "Título",
  longTitle: (start, letters) =>
    `«${start}…» es demasiado largo: solo caben sus primeras ${letters} letras.`,
  save: "Guardar",
  release: "Publicación en este curso",
  opensAt: "Se abre en este momento, según tu reloj:",
  releaseTime: "Fecha y hora de publicación",
  pastRelease: (time: string) => `El ${time} ya ha pasado. ¿Publicar la clase ahora?`,
  saveRelease: "Guardar publicación",
  figures: "Cómo se ha visto",
  tooFew:
    "Estas cifras aparecen cuando cinco estudiantes de este curso hayan visto la misma parte.",
  blanks: "Se omiten las partes que vieron menos de cinco estudiantes.",
  notShown: "muy pocas para mostrarlas",
  inAll: (time: string, finished: string) =>
    `Los estudiantes han visto ${time} en total. Veces que llegaron al final: ${finished}. Haz clic en un gráfico para ver ese momento.`,
  watched: "Veces que se vio",
  rewound: "Volvieron aquí",
  left: "Lo dejaron aquí",
  peak: (count: string, time: string) => `máximo: ${count}, en ${time}`,
  csv: "Descargar como CSV",
  trim: "Recortar",
  downloads: "Descargas",
  allowDownloads: "Los estudiantes pueden descargarla y verla en una TV",
  downloadsHint:
    "Los archivos tardan unos minutos en crearse, también tras un recorte. Lo que un estudiante ya descargó no se puede retirar.",
  saveDownloads: "Guardar descargas",
  trimHint:
    "Los estudiantes solo reciben lo que hay entre estos tiempos de la grabación completa. El inicio puede retrasarse uno o dos segundos. Siempre puedes deshacerlo.",
  start: "Inicio",
  end: "Fin",
  startHere: "Empezar aquí",
  endHere: "Terminar aquí",
  saveTrim: "Guardar recorte",
  untrim: "Deshacer recorte",
  trimmedTo: (first: string, end: string) => `Los estudiantes reciben ahora de ${first} a ${end}.`,
  untrimmed: "Los estudiantes reciben la grabación completa.",
  chapters: "Capítulos",
  chaptersHint: "Uno por línea, con su tiempo en la grabación completa: 12:30 Autovalores",
  chapterHere: "Añadir uno aquí",
  saveChapters: "Guardar capítulos",
  captions: "Subtítulos",
  captionsHint:
    "Un archivo como .vtt o .srt, con los tiempos de la grabación completa. Sustituye al de su idioma.",
  captionFile: "Archivo de subtítulos",
  language: "Idioma, como es o pt-BR",
  notUtf8: (line) =>
    `La línea ${line} no está en UTF-8. Guarda el archivo con la codificación UTF-8 y añádelo de nuevo.`,
  addCaptions: "Añadir subtítulos",
  deleteCaptions: (language: string) =>
    `¿Eliminar los subtítulos en ${language}? No se puede deshacer.`,
  replaceCaptions: (language: string, file: string) =>
    `Esta clase ya tiene subtítulos en ${language}. ¿Sustituirlos por «${file}»? Si ese archivo está en otro idioma, cancela y cambia el idioma.`,
  replace: "Sustituir",
  download: "Descargar",
  remove: "Retirar la clase",
  removeHint:
    "Una clase retirada desaparece enseguida de todos sus cursos. Puedes restaurarla durante una semana.",
  removedNow: "La clase se ha retirado. Puedes restaurarla durante una semana.",
  borrowedHint:
    "Esta clase pertenece a otro curso, y solo su profesorado puede cambiarla. Si la quitas, tendrá que volver a ponerla ese profesorado o el soporte.",
  unlink: "Quitar de este curso",
  unlinked: "La clase ya no está en este curso.",

  // By the code of a studio's warning or refusal.
  findings: {
    not_a_recording:
      "No es un archivo de vídeo ni de audio, o la grabadora no terminó de guardarlo.",
    cut_short: "Falta el final del archivo. Copia o exporta de nuevo la grabación.",
    several_takes:
      "El archivo contiene varias grabaciones. Súbelas por separado o expórtalas como un solo MP4.",
    undecodable: "No se puede leer la mayor parte de la grabación. Expórtala de nuevo como MP4.",
    export_again:
      "El archivo tiene ediciones o cambios de color que no se pueden seguir. Expórtalo de nuevo como MP4.",
    too_long: "La grabación es demasiado larga. Súbela por partes.",
    damaged: "Hay partes dañadas o que faltan. Mira la grabación antes de publicarla.",
    gaps: "En algunos momentos no se grabó la imagen o el sonido.",
    quiet: "La grabación no tiene sonido o se oye muy poco. ¿Estaba encendido el micrófono?",
    no_picture: "No se pudo leer la imagen, así que la clase solo tiene sonido.",
    loud: "El sonido es demasiado fuerte en algunos momentos y puede distorsionarse.",
    one_channel: "El sonido estaba en un solo lado y ahora está en los dos.",
    shrunk: "Se ha reducido la imagen. Comprueba que el texto pequeño se lee.",
    track_left_out:
      "El archivo tiene varias pistas de imagen o de sonido, y solo se usa una de cada. Comprueba que es la correcta.",
    captions: "No se han podido usar algunos subtítulos. Compáralos con el vídeo.",
    chapters: "Algunos capítulos se han acortado u omitido.",
    other: "Ha ocurrido algo inesperado. Si se repite, envía los detalles al soporte.",
    signed_out: "Tu sesión ha terminado. Vuelve a abrir esta página desde tu curso.",
    not_teacher: "Solo el profesorado del curso puede gestionar sus clases.",
    not_owner: "Esta clase pertenece a otro curso, así que no puedes cambiar eso.",
    not_visited: "Abre primero «Gestionar clases» en el otro curso.",
    not_found: "Eso ya no existe.",
    conflict:
      "No se ha hecho, porque ha cambiado mientras tanto. Vuelve a abrirlo desde la lista para ver cómo.",
    twin_chapters: "Dos capítulos empiezan en el mismo momento.",
    bad_language: "Escribe el idioma como un código, por ejemplo es o pt-BR.",
    upload_deleted: "Alguien ha eliminado esta subida desde otra página.",
    file_changed: "El archivo ha cambiado o se ha movido desde que lo elegiste. Elígelo de nuevo.",
    invalid: "No se puede guardar.",
    bad_time: "Escribe un tiempo como 12:30 o 1:05:00.",
    bad_captions: "Ese archivo no sirve como subtítulos de esta clase.",
    empty_trim: "Así no quedaría nada. Pon el fin al menos unos segundos después del inicio.",
    late_chapter: "Un capítulo empieza después del final de la grabación.",
    too_large: "Ese archivo es demasiado grande.",
    queue_full: "Hay demasiadas grabaciones en espera. Inténtalo cuando algunas estén listas.",
    over_quota:
      "Este curso ha agotado su espacio. Elimina las subidas fallidas o pide más al soporte.",
    no_room: "El servicio de vídeo no tiene espacio para esto. Avisa al soporte.",
    no_studio: "La gestión de clases no está configurada aquí. Avisa al soporte.",
    unavailable: "Ahora no se puede conectar con el servicio de vídeo.",
  },
};
