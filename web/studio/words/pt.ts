// Portuguese. A language model made this translation, and no native speaker has checked it.

import type { Words } from "./en.js";

export const pt: Words = {
  manage: "Gerenciar aulas",
  course: "Curso",
  catalogue: "Ver as aulas",
  lectures: "Aulas",
  none: "Este curso ainda não tem aulas. Para trazer as de um curso anterior, abra lá “Gerenciar aulas” uma vez e volte aqui.",
  saved: "Salvo.",
  unconfirmed:
    "Alguns servidores ainda não confirmaram, então alguns estudantes podem ver a versão anterior por um tempo.",

  // Uploads.
  upload: "Enviar gravações",
  uploadHint:
    "Ou solte aqui arquivos de vídeo ou de áudio. Os estudantes não veem nada até você publicar.",
  tooLarge: (name: string, gigabytes: string) =>
    `“${name}” é grande demais. O limite é de ${gigabytes} GB.`,
  notUploaded: "Não foi enviado.",
  deleteUpload: (name: string) =>
    `O envio de “${name}” já terminou. Excluir a gravação? Não é possível desfazer.`,
  uploading: (percent: number) => `Enviando: ${percent}%. Mantenha esta página aberta.`,
  interrupted: "A conexão caiu. O envio continua quando ela voltar.",
  unfinished:
    "O envio está incompleto. Alguém ainda pode estar enviando. Se for seu e tiver parado, escolha o mesmo arquivo de novo para continuar daqui.",
  deleteUnfinished: (name: string) =>
    `O envio de “${name}” começou em outra página, e alguém ainda pode estar enviando. Excluir o que já chegou? Não é possível desfazer.`,
  waiting: "Enviada e aguardando a vez. Você pode fechar esta página.",
  converting: (percent: number) => `Preparando o vídeo: ${percent}%. Você pode fechar esta página.`,
  done: "Pronta, mas confira isto:",
  failed: "Não foi possível transformar isto em uma aula.",
  details: "Detalhes para o suporte",
  retry: "Tentar de novo",
  cancel: "Cancelar",
  dismiss: "Entendi",
  discard: "Excluir",

  // The list.
  hidden: "Oculta para os estudantes",
  open: "Visível para os estudantes",
  opens: (time: string) => `Abre em ${time}`,
  trimmed: "cortada",
  borrowed: "de outro curso",
  releaseNow: "Publicar agora",
  released: "Os estudantes já podem assistir.",
  edit: "Editar",
  up: "Mover para cima",
  down: "Mover para baixo",
  removed: "Removidas",
  keptUntil: (time: string) => `Você pode restaurá-la até ${time}.`,
  restore: "Restaurar",
  restored: "A aula foi restaurada.",
  otherCourse: (course: string, count: number) =>
    `“${course}” tem ${count} ${count === 1 ? "aula" : "aulas"} que este curso não tem`,
  takeOver: "Trazer as aulas",
  takeOverHint:
    "Elas mantêm a ordem, a publicação e os links. O outro curso ainda pode assistir, e você as edita aqui.",
  askTakeOver: (course: string) =>
    `Trazer as aulas de “${course}” para este curso? Os estudantes daqui poderão assistir de imediato às que estiverem publicadas lá. O outro curso ainda poderá assistir, mas seus professores não poderão mais editá-las. Só o suporte pode desfazer isso.`,
  takenOver: "As aulas agora estão neste curso.",
  pickHint: "Escolha a aula para colocar na página do curso.",
  pick: "Escolher",
  pickAll: "Link para todas as aulas",

  // One lecture.
  back: "← Todas as aulas",
  unsaved:
    "Algumas das suas mudanças não foram salvas. Cada parte tem seu próprio botão para salvar.",
  draftKept: "O que você digitou foi mantido, em Editar.",
  leaveUnsaved: "Sair sem salvar",
  shared:
    "Outros cursos também mostram esta aula. Toda mudança, exceto a publicação, vale para eles também.",
  title: "Título",
  longTitle: (start, letters) =>
    `“${start}…” é longo demais: só cabem as primeiras ${letters} letras.`,
  save: "Salvar",
  release: "Publicação neste curso",
  opensAt: "Abre neste momento, pelo seu relógio:",
  releaseTime: "Data e hora da publicação",
  pastRelease: (time: string) => `${time} já passou. Publicar a aula agora?`,
  saveRelease: "Salvar publicação",
  figures: "Como foi assistida",
  tooFew:
    "Estes números aparecem quando cinco estudantes deste curso tiverem assistido ao mesmo trecho.",
  blanks: "Os trechos vistos por menos de cinco estudantes ficam de fora.",
  notShown: "poucas demais para mostrar",
  inAll: (time: string, finished: string) =>
    `Os estudantes assistiram a ${time} no total. Vezes em que chegaram ao fim: ${finished}. Clique em um gráfico para ver aquele momento.`,
  watched: "Vezes assistida",
  rewound: "Voltaram para cá",
  left: "Saíram aqui",
  peak: (count: string, time: string) => `máximo: ${count}, em ${time}`,
  csv: "Baixar como CSV",
  trim: "Cortar",
  downloads: "Downloads",
  allowDownloads: "Os estudantes podem baixá-la e assistir em uma TV",
  downloadsHint:
    "Os arquivos levam alguns minutos para ficar prontos, também após um corte. O que um estudante já baixou não pode ser retirado.",
  saveDownloads: "Salvar downloads",
  trimHint:
    "Os estudantes só recebem o que está entre estes tempos da gravação completa. O início pode avançar um ou dois segundos. Você sempre pode desfazer.",
  start: "Início",
  end: "Fim",
  startHere: "Começar aqui",
  endHere: "Terminar aqui",
  saveTrim: "Salvar corte",
  untrim: "Desfazer corte",
  trimmedTo: (first: string, end: string) => `Os estudantes agora recebem de ${first} a ${end}.`,
  untrimmed: "Os estudantes recebem a gravação completa.",
  chapters: "Capítulos",
  chaptersHint: "Um por linha, com o tempo na gravação completa: 12:30 Autovalores",
  chapterHere: "Adicionar um aqui",
  saveChapters: "Salvar capítulos",
  captions: "Legendas",
  captionsHint:
    "Um arquivo como .vtt ou .srt, com os tempos da gravação completa. Ele substitui o do mesmo idioma.",
  captionFile: "Arquivo de legendas",
  language: "Idioma, como pt-BR ou en",
  notUtf8: (line) =>
    `A linha ${line} não está em UTF-8. Salve o arquivo com a codificação UTF-8 e adicione-o de novo.`,
  addCaptions: "Adicionar legendas",
  deleteCaptions: (language: string) =>
    `Excluir as legendas em ${language}? Não é possível desfazer.`,
  replaceCaptions: (language: string, file: string) =>
    `Esta aula já tem legendas em ${language}. Substituí-las por “${file}”? Se esse arquivo estiver em outro idioma, cancele e mude o idioma.`,
  replace: "Substituir",
  download: "Baixar",
  remove: "Remover a aula",
  removeHint:
    "Uma aula removida sai na hora de todos os seus cursos. Você pode restaurá-la por uma semana.",
  removedNow: "A aula foi removida. Você pode restaurá-la por uma semana.",
  borrowedHint:
    "Esta aula pertence a outro curso, e só os professores dele podem alterá-la. Se você a tirar, um deles ou o suporte terá de colocá-la de volta.",
  unlink: "Tirar deste curso",
  unlinked: "A aula não está mais neste curso.",

  // By the code of a studio's warning or refusal.
  findings: {
    not_a_recording:
      "Não é um arquivo de vídeo nem de áudio, ou o gravador não terminou de salvá-lo.",
    cut_short: "Falta o final do arquivo. Copie ou exporte a gravação de novo.",
    several_takes:
      "O arquivo contém várias gravações. Envie cada uma separadamente ou exporte-as como um só MP4.",
    undecodable: "Não é possível ler a maior parte da gravação. Exporte-a de novo como MP4.",
    export_again:
      "O arquivo tem edições ou mudanças de cor que não podem ser seguidas. Exporte-o de novo como MP4.",
    too_long: "A gravação é longa demais. Envie-a em partes.",
    damaged: "Há partes danificadas ou faltando. Assista à gravação antes de publicar.",
    gaps: "Em alguns trechos, a imagem ou o som não foi gravado.",
    quiet: "A gravação está muda ou muito baixa. O microfone estava ligado?",
    no_picture: "Não foi possível ler a imagem, então a aula só tem som.",
    loud: "O som está alto demais em alguns trechos e pode sair distorcido.",
    one_channel: "O som estava de um lado só e agora está nos dois.",
    shrunk: "A imagem foi reduzida. Confira se o texto pequeno continua legível.",
    track_left_out:
      "O arquivo tem várias faixas de imagem ou de som, e só uma de cada é usada. Confira se é a certa.",
    captions: "Não foi possível usar algumas legendas. Confira-as com o vídeo.",
    chapters: "Alguns capítulos foram encurtados ou omitidos.",
    other: "Aconteceu algo inesperado. Se acontecer de novo, envie os detalhes ao suporte.",
    signed_out: "Sua sessão terminou. Abra esta página de novo pelo seu curso.",
    not_teacher: "Só os professores do curso podem gerenciar as aulas.",
    not_owner: "Esta aula pertence a outro curso, então você não pode mudar isso.",
    not_visited: "Abra primeiro “Gerenciar aulas” no outro curso.",
    not_found: "Isso não existe mais.",
    conflict:
      "Não foi feito, porque isso mudou nesse meio-tempo. Abra de novo pela lista para ver como.",
    twin_chapters: "Dois capítulos começam no mesmo momento.",
    bad_language: "Escreva o idioma como um código, por exemplo pt-BR ou en.",
    upload_deleted: "Alguém excluiu este envio em outra página.",
    file_changed: "O arquivo mudou ou foi movido desde que você o escolheu. Escolha-o de novo.",
    invalid: "Não é possível salvar.",
    bad_time: "Escreva um tempo como 12:30 ou 1:05:00.",
    bad_captions: "Esse arquivo não serve como legendas desta aula.",
    empty_trim:
      "Assim não sobraria nada. Coloque o fim pelo menos alguns segundos depois do início.",
    late_chapter: "Um capítulo começa depois do fim da gravação.",
    too_large: "Esse arquivo é grande demais.",
    queue_full: "Há gravações demais na fila. Tente de novo quando algumas estiverem prontas.",
    over_quota:
      "Este curso esgotou o seu espaço. Exclua os envios que falharam ou peça mais ao suporte.",
    no_room: "O serviço de vídeo não tem espaço para isso. Avise o suporte.",
    no_studio: "O gerenciamento de aulas não está configurado aqui. Avise o suporte.",
    unavailable: "Não é possível acessar o serviço de vídeo agora.",
  },
};
